// A worker that keeps time for the page. A browser slows a hidden tab's own timers to one a minute.

setInterval(() => postMessage(null), 250);

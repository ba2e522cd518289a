"""Frames and rounds to bring a part of 20 symbols to several listeners, with repair symbols or by repeating lost ones."""

import random

SYMBOLS, TRIALS = 20, 2000


def cost(listeners: int, loss: float, is_coded: bool, dice: random.Random) -> tuple[int, int]:
    heard: list[set[int]] = [set() for _ in range(listeners)]
    frames = rounds = 0
    while (most_lacking := SYMBOLS - min(map(len, heard))) > 0:
        missed = [symbol for symbol in range(SYMBOLS) if any(symbol not in one for one in heard)]
        sent = list(range(frames, frames + most_lacking)) if is_coded else missed
        for one in heard:
            one.update(symbol for symbol in sent if dice.random() >= loss)
        frames, rounds = frames + len(sent), rounds + 1
    return frames, rounds


if __name__ == "__main__":
    dice = random.Random(1)
    for listeners, loss in (1, 0.02), (1, 0.2), (12, 0.02), (12, 0.2):
        for is_coded in False, True:
            frames, rounds = zip(*(cost(listeners, loss, is_coded, dice) for _ in range(TRIALS)), strict=True)
            print(f"{listeners=} {loss=} {is_coded=}: {sum(frames) / TRIALS:.1f} in {sum(rounds) / TRIALS:.1f}")

"""What scripts about orders need beyond the kit."""

from kit import *

POST = '[post]\nfolder = "post"\n'


def states(post, key):
    code, order = post.call(f"/v1/post/orders/{key}")
    return {it["node"]: it["state"] for it in order["members"]} if code == 200 else {}


def bodies(reader):
    return [item["body"] for item in list(reader.items) if item.get("kind") == "message"]


def a_file(name, size):
    with open(name, "wb") as file:
        file.write(body := os.urandom(size))
    return body

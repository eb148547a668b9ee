"""Extracts the commands from the pages for operators."""

import re

from local_cluster import REPOSITORY


def list_code_blocks(language: str, *pages: str) -> list[str]:
    text = "".join((REPOSITORY / f"docs/{page}.md").read_text() for page in pages)
    return re.findall(rf"(?s)```{language}\n(.*?)```", text)


def list_shell_commands(*pages: str) -> set[str]:
    """Returns each command on one line, without its comment."""
    text = re.sub(r" *\\\n *", " ", "".join(list_code_blocks("sh", *pages)))
    return set(re.findall(r"(?m)^(\S.*?) *(?:#.*)?$", text))

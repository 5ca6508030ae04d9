"""A release of vLLM that reads a new header fails here until the gateway has a rule for it."""

import ast
import re
from pathlib import Path

import model_hosting_container_standards
import vllm
from vllm.tracing.utils import TRACE_HEADERS

SOURCE_DIRECTORY = Path(__file__).parents[2] / "src"
# Headers that vLLM's packages name and that the gateway does not forward, with the reason.
DROPPED_HEADERS = {
    "content-type": "the gateway has parsed the body as JSON, and sets the header",
    "x-data-parallel-rank": "the gateway selects the rank",
    "x-amzn-sagemaker-adapter-alias": "only routes that the gateway does not serve read it",
    "x-amzn-sagemaker-closed-session-id": "it is a response header",
    "x-amzn-sagemaker-new-session-id": "it is a response header",
}


def list_forwarded_headers():
    def read_source(path):
        return (SOURCE_DIRECTORY / path).read_text()

    source = read_source("gateway/openai/request_headers.cpp")
    shared_constants = re.findall(r'(k\w+) = "(.+)";', read_source("http/request_fields.h"))
    names = re.findall(r'"([\w-]+)"', source)
    return {
        name.lower() for name in names + [text for key, text in shared_constants if key in source]
    }


def list_header_reads(path):
    """Returns the names in expressions such as `raw_request.headers.get(NAME)`."""
    nodes = list(ast.walk(ast.parse(path.read_text())))
    constants = {
        ast.unparse(node.targets[0]): node.value.value
        for node in nodes
        if isinstance(node, ast.Assign) and isinstance(node.value, ast.Constant)
    }
    names = set()
    for node in nodes:
        match node:
            case (
                ast.Call(func=ast.Attribute(value=owner, attr="get" | "getlist"), args=[key, *_])
                | ast.Subscript(value=owner, slice=key, ctx=ast.Load())
                | ast.Compare(left=key, ops=[ast.In() | ast.NotIn()], comparators=[owner])
            ) if ast.unparse(owner).endswith("headers"):
                text = ast.unparse(key)
                names.add(constants.get(text, text.strip("'")))
    return names


def test_the_gateway_has_a_rule_for_every_header_that_vllm_reads():
    names = set(TRACE_HEADERS)
    for path in Path(vllm.__path__[0], "entrypoints").rglob("*.py"):
        names |= list_header_reads(path)
    for path in Path(model_hosting_container_standards.__path__[0]).rglob("*.py"):
        names.update(re.findall(r'"(X-(?:\w+-)*\w+)"', path.read_text()))
    names = {name.lower() for name in names}
    assert names >= {"authorization", "x-vllm-priority", "x-amzn-sagemaker-adapter-identifier"}
    assert names - list_forwarded_headers() - DROPPED_HEADERS.keys() == set()
    assert list_forwarded_headers() & DROPPED_HEADERS.keys() == set()

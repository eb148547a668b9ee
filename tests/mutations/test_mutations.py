import pytest
from run_mutations import SOURCE_DIRECTORY, apply_edits, load_mutations

MUTATIONS = load_mutations()


@pytest.mark.parametrize("name", MUTATIONS)
def test_mutation_changes_the_source(name):
    for path, text in apply_edits(SOURCE_DIRECTORY, MUTATIONS[name]).items():
        assert text != path.read_text()


def test_outdated_mutation_is_reported():
    with pytest.raises(ValueError, match="occurs 0 times"):
        apply_edits(SOURCE_DIRECTORY, [{"path": "CMakeLists.txt", "search": "@@", "replace": ""}])

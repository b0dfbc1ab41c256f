"""A finger that was aimed at something else sends no command."""

import pytest
from pages import await_text
from test_board import open_board, press, row, site  # noqa: F401

TAP = """document.querySelector("#actions [value=open]")
    .dispatchEvent(new MouseEvent("click", { bubbles: true, detail: 1 }));"""
STEADY = "const [answer] = arguments; requestAnimationFrame(() => setTimeout(answer, 1000));"


@pytest.mark.parametrize("shift", [
    f'document.querySelector("{row(7)}").click();',
    'document.getElementById("chosen").style.marginTop = "50px";',
    'document.getElementById("asking").showModal(); await new Promise(requestAnimationFrame);'
    'await new Promise(requestAnimationFrame); document.getElementById("asking").close();',
], ids=["chosen", "pushed down", "uncovered"])
def test_a_button_that_has_just_come_under_the_finger_asks_first(site, browser, shift):  # noqa: F811
    open_board(browser, site[1])
    press(browser, row(2))
    await_text(browser, "#actions", "Open")
    browser.execute_async_script(STEADY)
    assert browser.execute_async_script(f"""const [answer] = arguments;
        (async () => {{ {shift} {TAP}
          document.getElementById("no").click(); // the second half of a double tap
          await null; await null; answer(document.getElementById("asking").open); }})();""")
    await_text(browser, "#question", "Open gate-")
    press(browser, "#yes")
    assert site[1].texts(1) == ["open"]

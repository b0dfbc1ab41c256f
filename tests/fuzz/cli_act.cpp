// Any payload gives a request that is safe to run, and any state file or cursor is refused or survives a
// save.
#include <algorithm>

#include "cli/act/topic_state.h"
#include "core/base/require.h"
#include "core/base/short_text.h"
#include "core/service/read/cursor.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
    using namespace emberline;
    using namespace emberline::act;
    const std::string text{data, data + size};
    Topic siren = Topic::declare("s", "go,stop", "stop");
    siren.once = true;
    for (const Topic& topic : {siren, Topic::declare("s", "", "")}) {
        const Entry entry{.payload = {data, data + size}, .targets = {NodeId{4}}};
        const Request request =
            request_of(entry, topic, NodeId{4}, "Ridge 4").value_or(Request{.fault = "other"});
        if (request.fault.empty()) {
            require(topic.actions.empty() || std::ranges::count(topic.actions, request.action) > 0,
                    "only a listed action is run");
            require(!short_text_fault(request.action), "an action can be the unit's state");
            require(request.start_s.value_or(0) >= 0, "nothing starts before its stamp");
            require(parse_topic_state(to_text({.position = request.action})).has_value(), "it can be saved");
        }
    }
    if (const std::optional<TopicState> state = parse_topic_state(text)) {
        require(to_text(parse_topic_state(to_text(*state)).value()) == to_text(*state),
                "a state survives a save");
    }
    if (const std::optional<Cursor> cursor = parse_cursor(text)) {
        require(cursor_text(*cursor) == text.substr(0, text.find(inbox_mark)), "a cursor has one spelling");
    }
    return 0;
}

// Any line of an exported log gives an entry or an InputError, and so does adding that entry to a copy.
// Any list of targets gives units, one zone or an InputError.
// Any cursor of an inbox gives a place that survives being written.
#include <nlohmann/json.hpp>

#include "core/base/require.h"
#include "core/service/read/transfer.h"
#include "daemon/api/inbox_place.h"
#include "daemon/api/log_line.h"
#include "daemon/api/target_words.h"

namespace {

using namespace emberline;

void read_targets(const std::string& list) {
    static const RosterLog roster = [] {
        FoundingRoster founding{.ids = {NodeId{1}, NodeId{2}, NodeId{3}}};
        founding.directory.add({NodeId{1}, "a", {"e"}});
        founding.directory.add({NodeId{2}, "b", {"e", "w"}});
        founding.directory.add({NodeId{3}, "b", {"w"}});
        return RosterLog{founding};
    }();
    try {
        const Targets targets = parse_targets(list, roster);
        require(targets.units.empty() != targets.zone.empty(), "a list never stands for everybody");
        require(std::ranges::count(targets.units, no_node) == 0, "each target is a unit");
        const EntryFilter filter = parse_filter(list, {}, roster);
        require(filter.unit || !filter.zone.empty(), "a filter keeps its target");
    } catch (const InputError& error) {
        require(*error.what() != '\0', "a refusal has a reason");
    }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
    for (const char* const start : {"", "zone:", "node ", "zone:e,"}) {
        read_targets(start + std::string{data, data + size});
    }
    const InboxPlace place{std::string{data, data + size}};
    require(InboxPlace{place.cursor_for(place.place())}.owed() == place.owed(),
            "a cursor keeps what is owed");
    try {
        const LogLine line = parse_log_line(std::string{data, data + size});
        require(parse_log_line(to_line(entry_document(line.mesh, line.entry, {}))).entry == line.entry,
                "an entry survives being exported");
        LogChain{line.mesh, line.mesh}.add(line.entry);
    } catch (const InputError& error) {
        require(*error.what() != '\0', "a refusal has a reason");
    }
    return 0;
}

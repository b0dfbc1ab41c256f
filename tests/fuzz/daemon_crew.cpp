// Any payload under the subjects of runs and sectors is one of their steps, or is passed over.
#include "core/base/require.h"
#include "daemon/crew/runs.h"
#include "daemon/crew/sectors.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
    using namespace emberline;
    Runs runs;
    for (const std::string_view start :
         {"", "take a after ", "seize a from ", R"({"run": 7, "name": "a", "test": false, "steps": )",
          "stop: run 7 step "}) {
        Entry entry{.index = 9,
                    .console = NodeId{1},
                    .payload = {start.begin(), start.end()},
                    .subject = "sector",
                    .proof = {ProofKind::signature},
                    .span = Span{},
                    .topic = start.starts_with("stop") ? "siren" : ""};
        entry.payload.insert(entry.payload.end(), data, data + std::min(size, command_bytes_max));
        Sectors sectors;
        sectors.add(entry);
        require(sectors.all().empty() || sector_step_in(entry), "only a step changes a sector");
        runs.add(entry);
    }
    for (const Run& run : runs.newest_first()) {
        require(run.sent.empty() || run.sent.rbegin()->first < run.plan.steps.size(),
                "a step is of its plan");
    }
    return 0;
}

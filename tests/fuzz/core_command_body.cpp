// Any body opens as an entry. If a console could have sent that, it seals to a body that opens the same.
#include "core/base/require.h"
#include "core/entry/command_body.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
    using namespace emberline;
    StoredEntry stored{.stamp = 1'000'000, .kind = MessageKind::extended, .body = {data, data + size}};
    const Entry entry = open_entry(1, stored);
    if (!entry.span) {
        return 0;
    }
    require(entry.span->end <= entry.stamp && entry.span->start <= entry.span->end,
            "no span ends after its stamp, or before its start");
    require(has_tag_or_address(stored), "the log judges every entry with a span");
    if (!command_body_fault(entry) && entry.targets.size() == 1) {
        stored.body = seal(entry).body;
        require(open_entry(1, stored) == entry, "an entry with a span comes back");
    }
    return 0;
}

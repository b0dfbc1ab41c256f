// Any list or lone countermand is refused, or reads as what it was written from.
#include "core/base/require.h"
#include "core/entry/admin_record.h"
#include "core/service/command/migrate/former_verdicts.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
    using namespace emberline;
    const Entry entry{.index = 9, .payload = mark_key_list({data, size})};
    require(!is_lone_countermand(entry.payload) || !former_marks_in(entry).empty(),
            "a lone countermand names something");
    return 0;
}

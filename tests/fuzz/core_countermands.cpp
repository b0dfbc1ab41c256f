// Any list, lone countermand or dated key is refused, or reads as what it was written from.
#include "core/base/require.h"
#include "core/service/admin/admin_record.h"
#include "core/service/command/countermand.h"
#include "core/service/command/key_date.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
    using namespace emberline;
    const Entry entry{.index = 9, .payload = mark_key_list({data, size})};
    const Entry countermand = countermand_in(entry);
    if (is_lone_countermand(entry.payload)) {
        require(!countermand.overtaken.empty() && countermand.index <= entry.index,
                "a lone countermand names something, and rests on no later roster");
        require(marks_in_list(entry.payload).empty(), "it is no list");
    }
    std::ignore = clearance_of(countermand);

    const std::string text{data, data + size};
    std::ignore = date_of_key(text, {});
    const KeyDate date{7, size};
    require(date_of_key(dated_key(date, {text}, size), {text}) == date, "a key gives back its date");
    return 0;
}

// Any line of an exported log gives an entry or an InputError, and so does adding that entry to a copy.
#include <nlohmann/json.hpp>

#include "core/base/require.h"
#include "core/service/read/transfer.h"
#include "daemon/api/log_line.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
    using namespace emberline;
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

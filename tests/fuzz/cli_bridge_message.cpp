// Any message from a broker gives a submit or an InputError, and no date puts it in the future.
#include "cli/bridge/command_message.h"
#include "cli/bridge/retained_cursor.h"
#include "core/base/require.h"
#include "daemon/http/boot_clock.h"

namespace {

void try_message(const std::string& message) {
    using namespace emberline;
    try {
        const Given given = read_message(message, {}).given;
        require(given.start <= given.end, "a span starts before its end");
    } catch (const InputError& error) {
        require(*error.what() != '\0', "a refusal has a reason");
    }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
    using namespace emberline;
    const std::string text{data, data + size};
    std::ignore = parse_retained_cursor(text);
    try_message(text);
    // Nobody could guess the boot.
    const std::string dated = R"({"retry_key": "k", "text": "x", "clock": ")" + this_boot() + '.';
    try_message(dated + text + "\"}");
    try_message(dated + R"(1", "after_clock_s": )" + text + '}');
    return 0;
}

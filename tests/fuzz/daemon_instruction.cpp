// Any payload gives an instruction that is safe to carry out, or a fault. Any key gives its token or none.
#include "core/base/require.h"
#include "core/base/short_text.h"
#include "daemon/words/instruction.h"
#include "daemon/words/token.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
    using namespace emberline;
    for (const std::string_view start : {"", "open ", "sound a=", R"({"action": "open", "start_s": )"}) {
        Entry entry{.payload = {start.begin(), start.end()}, .targets = {NodeId{4}}};
        entry.payload.insert(entry.payload.end(), data, data + std::min(size, command_bytes_max));
        const Instruction read = instruction_of(entry);
        require(!short_text_fault(read.topic), "a topic can travel");
        require(!short_text_fault(read.action), "an action can be the unit's state");
        require(start_for(read, NodeId{4}, "a").value_or(0) >= 0, "nothing starts before its stamp");
        require(read.fault.empty() || read.start_s.empty(), "words with a fault give no time");
        const Instruction strict = read_instruction(entry.payload, read.topic);
        require(read == strict || (!strict.fault.empty() && is_usually_safe(read.action)),
                "only a safe action is read in spite of a fault");
        entry.span.emplace();
        entry.topic = read.topic;
        require(read == instruction_of(entry), "naming the topic that its words have changes nothing");
    }
    const std::string text{data, data + size};
    std::ignore = token_in(text, {});
    const Token token{7, size};
    require(token_in(key_of(token, {text}, size), {text}) == token, "a key gives back its token");
    return 0;
}

#include "core/entry/command_pack.h"

#include "core/base/bits.h"
#include "core/entry/command_body.h"

namespace emberline {

namespace {

// The head of an extended body that has no field, which no single command has.
constexpr std::uint8_t pack_mark = 1;
constexpr unsigned count_order = 3;
constexpr unsigned kind_bits = 2;
constexpr unsigned length_order = 5;

std::optional<std::vector<Draft>> read_pack(ByteView body) {
    BitReader in{body};
    if (in.bits(8) != pack_mark) {
        return std::nullopt;
    }
    std::vector<Draft> commands(in.number_up_to(body.size(), count_order) + 2);
    std::vector<std::size_t> lengths;
    for (Draft& command : commands) {
        command.kind = static_cast<MessageKind>(in.bits(kind_bits));
        lengths.push_back(in.number_up_to(body.size(), length_order) + 1);
    }
    for (std::size_t place = 0; place < commands.size(); ++place) {
        const ByteView bytes = in.raw(lengths[place]);
        commands[place].body.assign(bytes.begin(), bytes.end());
    }
    const bool is_sound = in.ok() && std::ranges::count(commands, MessageKind::control, &Draft::kind) == 0;
    return is_sound ? std::optional{std::move(commands)} : std::nullopt;
}

}  // namespace

Draft pack_commands(std::span<const Draft> commands) {
    if (commands.size() == 1) {
        return commands.front();
    }
    BitWriter out;
    out.bits(pack_mark, 8);
    out.number(commands.size() - 2, count_order);
    for (const Draft& command : commands) {
        out.bits(static_cast<std::uint64_t>(command.kind), kind_bits);
        out.number(command.body.size() - 1, length_order);
    }
    for (const Draft& command : commands) {
        out.raw(command.body);
    }
    return {MessageKind::extended, std::move(out).take(), commands.size()};
}

Draft seal_message(std::span<const Entry> commands) {
    std::vector<Draft> drafts;
    std::ranges::transform(commands, std::back_inserter(drafts), seal);
    return pack_commands(drafts);
}

std::vector<Draft> commands_in(const Message& message) {
    std::optional<std::vector<Draft>> packed =
        message.kind == MessageKind::extended ? read_pack(message.body) : std::nullopt;
    return packed ? std::move(*packed) : std::vector<Draft>{{message.kind, message.body}};
}

}  // namespace emberline

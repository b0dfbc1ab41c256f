#include "core/coding/fragment.h"

#include <algorithm>

namespace emberline {

namespace {

// The usual fragment is a whole message of the kind that a command with a retry key has. Its tail is one
// byte: this flag, and the stamp's offset in its epoch. Any other has the offset, and then a byte of
// shape.
constexpr unsigned usual_flag = 0x80;
constexpr MessageKind usual_kind = MessageKind::extended;
constexpr unsigned shape_flag = 0x40;
constexpr unsigned last_flag = 0x20;
constexpr unsigned kind_span = 4;
constexpr unsigned position_span = last_flag / kind_span;
static_assert(epoch_stamps == usual_flag && fragment_count_max <= position_span);

struct FragmentContent {
    Stamp offset = 0;  // in its epoch
    MessageKind kind = usual_kind;
    std::uint16_t position = 0;  // in its message
    bool last = true;
    ByteView bytes;
};

Bytes write_fragment(const FragmentContent& content) {
    Bytes symbol{content.bytes.begin(), content.bytes.end()};
    const bool is_usual = content.kind == usual_kind && content.position == 0 && content.last;
    symbol.push_back(static_cast<unsigned>(content.offset) | (is_usual ? usual_flag : 0));
    if (!is_usual) {
        symbol.push_back(shape_flag | (content.last ? last_flag : 0) | content.position * kind_span |
                         static_cast<unsigned>(content.kind));
    }
    return symbol;
}

std::optional<FragmentContent> read_fragment(const Bytes* solution) {
    const ByteView symbol = solution != nullptr ? trimmed(*solution) : ByteView{};
    const std::size_t tail_bytes = !symbol.empty() && symbol.back() >= usual_flag ? 1 : 2;
    if (symbol.size() <= tail_bytes || symbol.size() > fragment_bytes + tail_bytes) {
        return std::nullopt;
    }
    FragmentContent content{.offset = symbol[symbol.size() - tail_bytes] % epoch_stamps,
                            .bytes = symbol.first(symbol.size() - tail_bytes)};
    if (const unsigned shape = symbol.back(); shape < usual_flag) {
        content.kind = static_cast<MessageKind>(shape % kind_span);
        content.position = shape / kind_span % position_span;
        content.last = (shape & last_flag) != 0;
    }
    return content;
}

}  // namespace

ByteView trimmed(ByteView symbol) {
    const auto last =
        std::find_if(symbol.rbegin(), symbol.rend(), [](std::uint8_t byte) { return byte != 0; });
    return symbol.first(symbol.rend() - last);
}

std::vector<Fragment> split_message(const Message& message) {
    std::vector<Fragment> fragments;
    const Generation generation = has_long_fragments(message.body.size())
                                      ? long_generation_of(message.stamp)
                                      : short_generation_of(message.stamp);
    const Column first = FragmentName{generation, message.source_index, message.place}.column();
    ByteView rest = message.body;
    // A mix is as long as its longest fragment, so a long body is cut evenly.
    for (std::size_t left = fragment_count(rest.size()); left > 0; --left) {
        const auto position = static_cast<std::uint16_t>(fragments.size());
        const ByteView bytes = rest.first((rest.size() + left - 1) / left);
        rest = rest.subspan(bytes.size());
        fragments.push_back({first + position, write_fragment({message.stamp % epoch_stamps, message.kind,
                                                               position, left == 1, bytes})});
    }
    return fragments;
}

std::optional<Message> join_message(const Decoder& decoder, Column column) {
    const FragmentName name = FragmentName::of(column);
    const auto solved = read_fragment(decoder.solution(column));
    if (!solved || solved->position > name.place) {
        return std::nullopt;
    }
    Message message{.source_index = name.source_index,
                    .stamp = first_stamp_of(name.generation) + solved->offset,
                    .place = static_cast<std::uint16_t>(name.place - solved->position),
                    .kind = solved->kind};
    for (Column next = column - solved->position;; ++next) {
        const auto fragment = read_fragment(decoder.solution(next));
        if (!fragment || message.body.size() + fragment->bytes.size() > message_bytes_max) {
            return std::nullopt;
        }
        message.body.insert(message.body.end(), fragment->bytes.begin(), fragment->bytes.end());
        if (fragment->last) {
            return message;
        }
    }
}

}  // namespace emberline

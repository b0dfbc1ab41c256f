#include "core/coding/fragment.h"

#include "core/base/bits.h"

namespace emberline {

namespace {

constexpr unsigned stamp_bits = 7;
constexpr unsigned kind_bits = 2;
constexpr unsigned position_bits = 3;
// The fragment ends with its last byte that is not zero. The head says how many zeros follow, or, with the
// highest value, that a length comes first.
constexpr unsigned zeros_bits = 3;
constexpr unsigned has_length = (1U << zeros_bits) - 1;
constexpr unsigned length_bits = 8;
static_assert(generation_stamps == 1 << stamp_bits && fragment_count_max < 1 << position_bits);

struct FragmentContent {
    Stamp offset = 0;  // in its generation
    MessageKind kind{};
    std::uint16_t position = 0;  // in its message
    bool last = false;
    ByteView bytes;
};

std::optional<FragmentContent> read_fragment(const Bytes* symbol) {
    if (symbol == nullptr) {
        return std::nullopt;
    }
    BitReader in{*symbol};
    FragmentContent content{.offset = static_cast<Stamp>(in.bits(stamp_bits)),
                            .kind = static_cast<MessageKind>(in.bits(kind_bits)),
                            .position = static_cast<std::uint16_t>(in.bits(position_bits)),
                            .last = in.flag()};
    const auto zeros = in.bits(zeros_bits);
    content.bytes =
        in.raw(zeros == has_length ? in.bits(length_bits)
                                   : trimmed_size(ByteView{*symbol}.subspan(fragment_head_bytes)) + zeros);
    const bool sound = in.ok() && !content.bytes.empty();
    return sound ? std::optional{content} : std::nullopt;
}

}  // namespace

std::vector<Fragment> split_message(const Message& message) {
    std::vector<Fragment> fragments;
    const Column first =
        FragmentName{generation_of(message.stamp), message.source_index, message.place}.column();
    for (ByteView rest = message.body; !rest.empty();) {
        const std::size_t left = fragment_count(message.body.size()) - fragments.size();
        const ByteView bytes =
            rest.first(long_fragment_bytes() > fragment_bytes ? (rest.size() + left - 1) / left
                                                              : std::min(rest.size(), fragment_bytes));
        rest = rest.subspan(bytes.size());
        BitWriter out;
        out.bits(message.stamp % generation_stamps, stamp_bits);
        out.bits(static_cast<std::uint64_t>(message.kind), kind_bits);
        out.bits(fragments.size(), position_bits);
        out.flag(rest.empty());
        const auto zeros = std::min<std::size_t>(has_length, bytes.size() - trimmed_size(bytes));
        out.bits(zeros, zeros_bits);
        out.bits(bytes.size(), zeros == has_length ? length_bits : 0);
        out.raw(bytes);
        fragments.push_back({first + fragments.size(), std::move(out).take()});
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
                    .stamp = name.generation * generation_stamps + solved->offset,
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

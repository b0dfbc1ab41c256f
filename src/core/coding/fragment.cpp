#include "core/coding/fragment.h"

#include "core/base/bits.h"

namespace emberline {

namespace {

constexpr unsigned stamp_bits = 7;
constexpr unsigned kind_bits = 2;
constexpr unsigned position_bits = 3;
constexpr unsigned length_bits = 8;
static_assert(static_cast<unsigned>(message_kind_max) + 1 == 1U << kind_bits);
static_assert(generation_stamps == 1 << stamp_bits && fragment_count(message_bytes_max) < 1 << position_bits);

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
    content.bytes = in.raw(in.flag() ? fragment_bytes : in.bits(length_bits));
    const bool sound = in.ok() && !content.bytes.empty();
    return sound ? std::optional{content} : std::nullopt;
}

}  // namespace

std::vector<Fragment> split_message(const Message& message) {
    std::vector<Fragment> fragments;
    const Column first =
        FragmentName{generation_of(message.stamp), message.source_index, message.place}.column();
    for (ByteView rest = message.body; !rest.empty();) {
        const ByteView bytes = rest.first(std::min(rest.size(), fragment_bytes));
        rest = rest.subspan(bytes.size());
        BitWriter out;
        out.bits(message.stamp % generation_stamps, stamp_bits);
        out.bits(static_cast<std::uint64_t>(message.kind), kind_bits);
        out.bits(fragments.size(), position_bits);
        out.flag(rest.empty());
        // A short fragment has room for its length; a full one needs none.
        out.flag(bytes.size() == fragment_bytes);
        out.bits(bytes.size(), bytes.size() == fragment_bytes ? 0 : length_bits);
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

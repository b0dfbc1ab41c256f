#include "core/transport/sync/notice_codec.h"

namespace emberline {

namespace {

constexpr unsigned topic_bits = 5;
constexpr unsigned width_order = 2;

// A detail or version may be a small counter or a whole hash, so its width goes first.
void write_sized(BitWriter& out, std::uint64_t value) {
    const auto width = static_cast<unsigned>(std::bit_width(value));
    out.number(width, width_order);
    out.bits(value, width);
}

template <typename Value>
Value read_sized(BitReader& in) {
    return static_cast<Value>(
        in.bits(static_cast<unsigned>(in.number_up_to(sizeof(Value) * 8, width_order))));
}

}  // namespace

Bytes encode_notice(const Notice& notice) {
    BitWriter out;
    out.bits(static_cast<std::uint64_t>(notice.key.topic), topic_bits);
    write_sized(out, static_cast<std::uint64_t>(notice.key.author));
    write_sized(out, notice.key.detail);
    write_sized(out, notice.version);
    out.blob(notice.body);
    return std::move(out).take();
}

Notice read_notice(BitReader& in) {
    Notice notice{
        {static_cast<Topic>(in.bits(topic_bits)), read_sized<NodeId>(in), read_sized<std::uint64_t>(in)},
        read_sized<std::uint64_t>(in)};
    const ByteView body = in.blob();
    if (notice.key.topic > topic_max || body.size() > notice_bytes_max) {
        in.fail();
    }
    notice.body.assign(body.begin(), body.end());
    return notice;
}

}  // namespace emberline

#include "core/base/bits.h"

#include "core/base/require.h"

namespace emberline {

namespace {
constexpr unsigned number_width_max = 63;
}

void BitWriter::grow(std::size_t bytes_min) {
    buffer_.resize(std::max(bytes_min, 2 * buffer_.size()));
}

void BitWriter::number(std::uint64_t value, unsigned order) {
    require(std::bit_width(value) <= number_width_max, "a number is below 2^63");
    const std::uint64_t high = (value >> order) + 1;
    const auto length = static_cast<unsigned>(std::bit_width(high)) - 1;
    if (const unsigned width = 2 * length + 1 + order; width <= word_field_bits) {
        append(((value << length | lowest_bits(high, length)) << 1U | 1U) << length, width);
        return;
    }
    bits(std::uint64_t{1} << length, length + 1);
    bits(high, length);
    bits(value, order);
}

void BitWriter::raw(ByteView bytes) {
    const std::size_t at = (bit_count_ + 7) / 8;
    if (at + bytes.size() > buffer_.size()) {
        grow(at + bytes.size());
    }
    std::ranges::copy(bytes, buffer_.data() + at);
    bit_count_ = (at + bytes.size()) * 8;
}

void BitWriter::blob(ByteView bytes) {
    number(bytes.size(), BitReader::blob_length_order);
    raw(bytes);
}

std::uint64_t BitReader::last_window() const {
    std::uint64_t word = 0;
    for (std::size_t end = bytes_.size(); end > position_ / 8; --end) {
        word = word << 8U | bytes_[end - 1];
    }
    return word >> (position_ % 8);
}

std::uint64_t BitReader::long_number(unsigned order) {
    unsigned length = 0;
    while (ok_ && length <= number_width_max && !flag()) {
        ++length;
    }
    if (length + order > number_width_max) {
        return fail();
    }
    const std::uint64_t high = bits(length);
    const std::uint64_t value = join(length, high, bits(order), order);
    return ok_ && std::bit_width(value) <= number_width_max ? value : fail();
}

ByteView BitReader::raw(std::size_t length) {
    const std::size_t at = (position_ + 7) / 8;
    if (length > bytes_.size() - at) {
        fail();
        return {};
    }
    position_ = (at + length) * 8;
    return bytes_.subspan(at, length);
}

}  // namespace emberline

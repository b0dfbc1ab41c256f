#include "core/base/bits.h"

#include "core/base/require.h"

namespace emberline {

namespace {
constexpr unsigned number_width_max = 63;
}

void BitWriter::bits(std::uint64_t value, unsigned width) {
    while (width > 0) {
        const unsigned used = bit_count_ % 8;
        if (used == 0) {
            bytes_.push_back(0);
        }
        const unsigned taken = std::min(width, 8 - used);
        bytes_.back() |= static_cast<std::uint8_t>((value & ((1U << taken) - 1)) << used);
        value >>= taken;
        width -= taken;
        bit_count_ += taken;
    }
}

void BitWriter::number(std::uint64_t value, unsigned order) {
    require(std::bit_width(value) <= number_width_max, "a number is below 2^63");
    const std::uint64_t high = (value >> order) + 1;
    const auto length = static_cast<unsigned>(std::bit_width(high)) - 1;
    bits(0, length);
    bits(1, 1);
    bits(high, length);
    bits(value, order);
}

void BitWriter::raw(ByteView bytes) {
    bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
    bit_count_ = bytes_.size() * 8;
}

void BitWriter::blob(ByteView bytes) {
    number(bytes.size(), BitReader::blob_length_order);
    raw(bytes);
}

std::uint64_t BitReader::number(unsigned order) {
    auto length = static_cast<unsigned>(std::countr_zero(window()));
    if (length < window_bits) {
        bits(length + 1);
    } else {
        for (length = 0; ok_ && length <= number_width_max && !flag();) {
            ++length;
        }
    }
    if (length + order > number_width_max) {
        return fail();
    }
    const std::uint64_t high = ((std::uint64_t{1} << length) | bits(length)) - 1;
    const std::uint64_t value = (high << order) | bits(order);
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

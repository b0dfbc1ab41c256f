// The one codec for frames and disk records: fields of any width, lowest bit first.
#pragma once

#include <algorithm>
#include <bit>
#include <cstring>

#include "core/base/types.h"

namespace emberline {

static_assert(std::endian::native == std::endian::little, "BitReader loads whole words");

// The bits that BitWriter::number spends on `value`.
constexpr std::size_t number_bits(std::uint64_t value, unsigned order = 0) {
    return 2 * static_cast<std::size_t>(std::bit_width((value >> order) + 1)) - 1 + order;
}

// Folds signed values onto unsigned ones, small magnitudes first.
constexpr std::uint64_t zigzag(std::int64_t value) {
    return (static_cast<std::uint64_t>(value) << 1U) ^ static_cast<std::uint64_t>(value < 0 ? -1 : 0);
}

constexpr std::int64_t unzigzag(std::uint64_t value) {
    return static_cast<std::int64_t>(value >> 1U) ^ -static_cast<std::int64_t>(value & 1U);
}

class BitWriter {
public:
    void bits(std::uint64_t value, unsigned width);  // the low `width` bits, at most 64
    void flag(bool value) { bits(value ? 1 : 0, 1); }
    // Exp-Golomb: any value below 2^63 exactly, and those below 2^order in order + 1 bits.
    void number(std::uint64_t value, unsigned order = 0);
    void signed_number(std::int64_t value, unsigned order = 0) { number(zigzag(value), order); }
    void raw(ByteView bytes);   // after padding to a whole byte
    void blob(ByteView bytes);  // its length, then raw

    [[nodiscard]] std::size_t bit_count() const { return bit_count_; }
    [[nodiscard]] const Bytes& bytes() const { return bytes_; }
    [[nodiscard]] Bytes take() && { return std::move(bytes_); }

private:
    Bytes bytes_;
    std::size_t bit_count_ = 0;
};

// Reading past the end, or a value past its bound, gives zeros and clears ok(): check it once, last.
class BitReader {
public:
    explicit BitReader(ByteView bytes) : bytes_(bytes) {}

    std::uint64_t bits(unsigned width) {
        if (width > window_bits) {
            const std::uint64_t low = bits(32);
            return low | (bits(width - 32) << 32U);
        }
        if (width > bits_left()) {
            return fail();
        }
        const std::uint64_t value = window() & ((std::uint64_t{1} << width) - 1);
        position_ += width;
        return value;
    }
    bool flag() { return bits(1) != 0; }
    std::uint64_t number(unsigned order = 0);
    std::uint64_t number_up_to(std::uint64_t bound, unsigned order = 0) {
        const std::uint64_t value = number(order);
        return value <= bound ? value : fail();
    }
    std::int64_t signed_number(unsigned order = 0) { return unzigzag(number(order)); }
    ByteView raw(std::size_t length);
    ByteView blob() { return raw(number(blob_length_order)); }
    ByteView rest() { return raw(bits_left() / 8); }

    std::uint64_t fail() {
        ok_ = false;
        position_ = bytes_.size() * 8;
        return 0;
    }
    [[nodiscard]] bool ok() const { return ok_; }
    [[nodiscard]] std::size_t bits_left() const { return bytes_.size() * 8 - position_; }

    static constexpr unsigned blob_length_order = 5;

private:
    static constexpr unsigned window_bits = 56;

    [[nodiscard]] std::uint64_t window() const {
        std::uint64_t word = 0;
        const std::size_t at = position_ / 8;
        if (at + sizeof word <= bytes_.size()) {
            std::memcpy(&word, bytes_.data() + at, sizeof word);
        } else {
            for (std::size_t i = at; i < bytes_.size(); ++i) {
                word |= std::uint64_t{bytes_[i]} << (8 * (i - at));
            }
        }
        return word >> (position_ % 8);
    }

    ByteView bytes_;
    std::size_t position_ = 0;
    bool ok_ = true;
};

}  // namespace emberline

// The one codec for frames and disk records: fields of any width, lowest bit first.
#pragma once

#include <algorithm>
#include <bit>
#include <boost/container/small_vector.hpp>
#include <cstring>

#include "core/base/types.h"

namespace emberline {

static_assert(std::endian::native == std::endian::little, "bits move in whole words");

// Ids and hashes are written whole.
inline constexpr unsigned node_bits = 8 * sizeof(NodeId);
inline constexpr unsigned boot_bits = 8 * sizeof(BootId);
inline constexpr unsigned mesh_bits = 8 * sizeof(MeshId);
inline constexpr unsigned hash_bits = 8 * sizeof(LogHash);

// The widest field that one word holds, wherever in a byte it starts.
inline constexpr unsigned word_field_bits = 56;

constexpr std::uint64_t lowest_bits(std::uint64_t value, unsigned width) {  // below 64
    return value & ((std::uint64_t{1} << width) - 1);
}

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
    // The low `width` bits, at most 64.
    void bits(std::uint64_t value, unsigned width) {
        if (width > word_field_bits) {
            append(value, 32);
            append(value >> 32U, width - 32);
        } else {
            append(value, width);
        }
    }
    void flag(bool value) { bits(value ? 1 : 0, 1); }
    // Exp-Golomb: any value below 2^63 exactly, and those below 2^order in order + 1 bits.
    void number(std::uint64_t value, unsigned order = 0);
    void signed_number(std::int64_t value, unsigned order = 0) { number(zigzag(value), order); }
    void raw(ByteView bytes);   // after padding to a whole byte
    void blob(ByteView bytes);  // its length, then raw

    [[nodiscard]] std::size_t bit_count() const { return bit_count_; }
    [[nodiscard]] ByteView bytes() const { return {buffer_.data(), (bit_count_ + 7) / 8}; }
    [[nodiscard]] Bytes take() && { return {buffer_.begin(), buffer_.begin() + std::ssize(bytes())}; }

private:
    static constexpr std::size_t usual_bytes_max = 272;  // a frame and a word; more spills onto the heap
    using Buffer = boost::container::small_vector<std::uint8_t, usual_bytes_max>;

    void append(std::uint64_t value, unsigned width) {
        const std::size_t at = bit_count_ / 8;
        if (at + sizeof value > buffer_.size()) [[unlikely]] {
            grow(at + sizeof value);
        }
        const std::uint64_t word = buffer_[at] | lowest_bits(value, width) << bit_count_ % 8;
        bit_count_ += width;
        std::memcpy(&buffer_[at], &word, sizeof word);
    }
    void grow(std::size_t bytes_min);

    Buffer buffer_ = Buffer(usual_bytes_max);  // all zeros past what is written
    std::size_t bit_count_ = 0;
};

// Reading past the end, or a value past its bound, gives zeros and clears ok(): check it once, last.
class BitReader {
public:
    explicit BitReader(ByteView bytes) : bytes_(bytes) {}

    std::uint64_t bits(unsigned width) {
        if (width > word_field_bits) {
            const std::uint64_t low = take(32);
            return low | (take(width - 32) << 32U);
        }
        return take(width);
    }
    bool flag() { return take(1) != 0; }
    std::uint64_t number(unsigned order = 0) {
        const std::uint64_t word = window();
        const auto length = static_cast<unsigned>(std::countr_zero(word));
        const unsigned width = 2 * length + 1 + order;
        if (width > word_field_bits || width > bits_left()) [[unlikely]] {
            return long_number(order);
        }
        position_ += width;
        const std::uint64_t digits = word >> (length + 1);
        return join(length, lowest_bits(digits, length), lowest_bits(digits >> length, order), order);
    }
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
    static std::uint64_t join(unsigned length, std::uint64_t high, std::uint64_t low, unsigned order) {
        return ((std::uint64_t{1} << length | high) - 1) << order | low;
    }

    // The next word_field_bits at least, with zeros past the end.
    [[nodiscard]] std::uint64_t window() const {
        std::uint64_t word = 0;
        const std::size_t at = position_ / 8;
        if (at + sizeof word > bytes_.size()) [[unlikely]] {
            return last_window();
        }
        std::memcpy(&word, bytes_.data() + at, sizeof word);
        return word >> (position_ % 8);
    }
    [[nodiscard]] std::uint64_t last_window() const;

    std::uint64_t take(unsigned width) {
        if (width > bits_left()) [[unlikely]] {
            return fail();
        }
        const std::uint64_t value = lowest_bits(window(), width);
        position_ += width;
        return value;
    }
    std::uint64_t long_number(unsigned order);  // or a malformed one

    ByteView bytes_;
    std::size_t position_ = 0;
    bool ok_ = true;
};

}  // namespace emberline

#include "core/wire/ranged.h"

#include <numeric>

namespace emberline {

namespace {

constexpr unsigned escape_order = 6;

// The first `shorts` values take `width` bits, and the others one more.
struct TruncatedBinary {
    explicit TruncatedBinary(std::uint64_t count)
        : width(std::bit_width(count) - 1), shorts((std::uint64_t{2} << width) - count) {}

    unsigned width;
    std::uint64_t shorts;
};

// What the left half of some cells can hold of their total.
struct Shares {
    Shares(std::size_t cells, int total, int most)
        : least(std::max(0, total - most * static_cast<int>(cells - cells / 2))),
          count(std::min(total, most * static_cast<int>(cells / 2)) - least + 1) {}

    int least;
    int count;
};

std::uint64_t steps_between(Stamp low, Stamp high) {
    return std::max<Stamp>(0, high / clock_step - step_at_or_after(low) / clock_step + 1);
}

}  // namespace

void write_choice(BitWriter& out, std::uint64_t value, std::uint64_t count) {
    const auto [width, shorts] = TruncatedBinary{count};
    if (value < shorts) {
        out.bits(value, width);
    } else {
        out.bits((value + shorts) / 2, width);
        out.bits(value + shorts, 1);
    }
}

std::uint64_t read_choice(BitReader& in, std::uint64_t count) {
    const auto [width, shorts] = TruncatedBinary{count};
    const std::uint64_t high = in.bits(width);
    return high < shorts ? high : 2 * high + in.bits(1) - shorts;
}

// NOLINTNEXTLINE(misc-no-recursion): each call halves the cells
void write_spread(BitWriter& out, std::span<const int> cells, int total, int most) {
    if (cells.size() < 2 || total == 0) {
        return;
    }
    const auto left = cells.first(cells.size() / 2);
    const Shares shares{cells.size(), total, most};
    const int share = std::accumulate(left.begin(), left.end(), 0);
    write_choice(out, share - shares.least, shares.count);
    write_spread(out, left, share, most);
    write_spread(out, cells.subspan(left.size()), total - share, most);
}

// NOLINTNEXTLINE(misc-no-recursion): each call halves the cells
void read_spread(BitReader& in, std::span<int> cells, int total, int most) {
    if (cells.size() < 2 || total == 0) {
        std::ranges::fill(cells, total);
        return;
    }
    const auto left = cells.first(cells.size() / 2);
    const Shares shares{cells.size(), total, most};
    const int share = shares.least + static_cast<int>(read_choice(in, shares.count));
    read_spread(in, left, share, most);
    read_spread(in, cells.subspan(left.size()), total - share, most);
}

void write_near(BitWriter& out, int count, int guess) {
    out.number(count > 2 * guess ? count : zigzag(guess - count));
}

int read_near(BitReader& in, int guess, int most) {
    const auto code = static_cast<int>(in.number_up_to(std::max(most, 2 * guess)));
    const int count = code > 2 * guess ? code : guess - static_cast<int>(unzigzag(code));
    return count <= most ? count : static_cast<int>(in.fail());
}

void write_stamp(BitWriter& out, Stamp stamp, Stamp near, unsigned order) {
    out.signed_number(stamp - near, order);
}

Stamp read_stamp(BitReader& in, Stamp near, unsigned order) {
    const Stamp stamp = near + unzigzag(in.number_up_to(2 * stamp_gap_max, order));
    return stamp >= 0 && stamp <= static_cast<Stamp>(stamp_gap_max) ? stamp : static_cast<Stamp>(in.fail());
}

void write_step(BitWriter& out, Stamp stamp, Stamp low, Stamp high) {
    const std::uint64_t steps = steps_between(low, high);
    if (stamp % clock_step == 0 && low <= stamp && stamp <= high) {
        write_choice(out, (stamp - low) / clock_step, steps + 1);
    } else {
        write_choice(out, steps, steps + 1);
        write_stamp(out, stamp, low, escape_order);
    }
}

Stamp read_step(BitReader& in, Stamp low, Stamp high) {
    const std::uint64_t steps = steps_between(low, high);
    const std::uint64_t step = read_choice(in, steps + 1);
    return step < steps ? step_at_or_after(low) + static_cast<Stamp>(step) * clock_step
                        : read_stamp(in, low, escape_order);
}

}  // namespace emberline

#pragma once

#include <cstdint>

namespace emberline {

// Where a node's view comes from. Two histories under one key can use the same view numbers.
struct Lineage {
    static constexpr unsigned founding_bits = 7;
    static constexpr unsigned view_bits = 15;

    std::uint8_t founding = 0;  // from the name of the first view that was decided; 0 if that is not known
    std::uint16_t view = 0;     // from the name of the present one
};

constexpr bool are_two_foundings(std::uint32_t one, std::uint32_t other) {
    return one != other && one != 0 && other != 0;
}

// What a frame shows of its sender's lineage. A frame that is bound to its view means nothing in any other,
// and shows only the view. One that serves across views shows the founding, and a byte of the view.
class Badge {
public:
    static constexpr unsigned bits = 16;

    constexpr explicit Badge(std::uint16_t code) : code_(code) {}
    static constexpr Badge bound_to(Lineage lineage) { return Badge(bound_flag | lineage.view); }
    static constexpr Badge across_views(Lineage lineage) {
        return Badge(lineage.founding * byte_span + lineage.view % byte_span);
    }

    [[nodiscard]] constexpr std::uint16_t code() const { return code_; }
    [[nodiscard]] constexpr bool is_bound() const { return (code_ & bound_flag) != 0; }
    [[nodiscard]] constexpr std::uint8_t founding() const { return is_bound() ? 0 : code_ / byte_span; }
    [[nodiscard]] constexpr bool is_of(Lineage lineage) const {
        return *this == bound_to(lineage) || *this == across_views(lineage);
    }
    bool operator==(const Badge&) const = default;

private:
    static constexpr unsigned bound_flag = 1U << Lineage::view_bits;
    static constexpr unsigned byte_span = 256;

    std::uint16_t code_;
};

}  // namespace emberline

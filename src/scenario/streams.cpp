#include "scenario/streams.h"

#include <charconv>
#include <cstdlib>
#include <string_view>

#include "core/base/require.h"

namespace emberline {
namespace {

std::uint32_t first_draw() {
    const char* const given =
        std::getenv("EMBERLINE_DRAW");  // NOLINT(concurrency-mt-unsafe): nothing sets it
    const std::string_view text = given == nullptr ? "0" : given;
    std::uint16_t draw = 0;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), draw);
    if (error != std::errc{} || end != text.end()) {
        throw InputError{"EMBERLINE_DRAW must be a whole number from 0 to 65535"};
    }
    return draw;
}

}  // namespace

// Each step mixes fully, so neighbouring seeds and items give unrelated streams.
Random stream_of(std::uint64_t seed, Stream stream, std::uint64_t item) {
    const std::uint64_t draw = stream == Stream::node ? this_draw() : 0;
    const std::uint64_t of_seed = Random{Seed{~seed}}.next();
    const std::uint64_t of_stream = Random{Seed{of_seed + static_cast<std::uint64_t>(stream)}}.next();
    return Random{Random{Seed{of_stream + (draw << 32U) + item}}.split()};
}

std::uint32_t& this_draw() {
    static thread_local std::uint32_t draw = first_draw();
    return draw;
}

}  // namespace emberline

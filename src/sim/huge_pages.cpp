#include "sim/huge_pages.h"

#include <malloc.h>
#include <sys/mman.h>

#include <cstdlib>
#include <limits>
#include <memory>

namespace emberline {
namespace {

constexpr std::size_t huge_page_bytes = std::size_t{2} << 20U;
// Enough for 3,000 nodes. It is only address space until it is used.
constexpr std::size_t reserved_bytes = std::size_t{512} << 20U;

}  // namespace

void prefer_huge_pages() {
    // With these the block comes from the heap, and stays there for later allocations once it is freed.
    // NOLINTBEGIN(concurrency-mt-unsafe): it runs before any other thread starts
    mallopt(M_MMAP_MAX, 0);
    mallopt(M_TRIM_THRESHOLD, std::numeric_limits<int>::max());
    // NOLINTEND(concurrency-mt-unsafe)
    const std::unique_ptr<void, decltype(&std::free)> block{
        std::aligned_alloc(huge_page_bytes, reserved_bytes), std::free};
    if (block) {
        madvise(block.get(), reserved_bytes, MADV_HUGEPAGE);
    }
}

}  // namespace emberline

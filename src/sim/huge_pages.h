#pragma once

namespace emberline {

// Asks for huge pages under this thread's next allocations. A simulation hops between hundreds of nodes'
// memory, and with small pages it spends about a quarter of its time on finding them. It changes the whole
// process's allocator, so it is for programs to call. If the system declines, nothing changes but speed.
void prefer_huge_pages();

}  // namespace emberline

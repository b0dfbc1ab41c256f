// Any bytes in a table give values or an InputError.
#include <sys/mman.h>
#include <unistd.h>

#include "core/base/require.h"
#include "table/csv_reader.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
    using namespace emberline;
    static const int file = memfd_create("table", 0);
    require(ftruncate(file, 0) == 0 && pwrite(file, data, size, 0) == static_cast<ssize_t>(size),
            "the input is saved");
    try {
        CsvReader table{"/proc/self/fd/" + std::to_string(file), {"a", "b|c"}};
        while (table.next()) {
            require(table.line() <= size, "a line has a byte");
            require(table.number(table.column("a"), -1, 1) <= 1, "a number is in its range");
            require(table.integer(table.column("b|c"), 0, 9) <= 9, "an integer is in its range");
        }
    } catch (const InputError& error) {
        require(*error.what() != '\0', "a refusal has a reason");
    }
    return 0;
}

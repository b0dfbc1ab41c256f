#include <fmt/core.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <sstream>

#include "support/refusal.h"
#include "support/scratch_folder.h"
#include "table/csv_reader.h"
#include "table/csv_writer.h"
#include "table/text.h"

namespace emberline {
namespace {

using Rows = std::vector<std::pair<std::int64_t, double>>;

Rows read(std::string_view content) {
    const ScratchFolder folder;
    CsvReader table{folder.write("table.csv", content), {"id|node", "x_m"}};
    const CsvColumn id = table.column("id|node");
    const CsvColumn x = table.column("x_m");
    Rows rows;
    while (table.next()) {
        rows.emplace_back(table.integer(id, 1, 65535), table.number(x));
    }
    return rows;
}

auto reading(std::string content) {
    return [content = std::move(content)] { read(content); };
}

TEST(CsvReader, ATableReadsTheSameHoweverItWasSaved) {
    for (const std::string_view saved : {
             "id,x_m\n7,1.5\n8,-20\n",
             "id,x_m\n7,1.5\n8,-20",
             "\xef\xbb\xbfid,x_m\r\n7,1.5\r\n8,-20\r\n",
             "id,x_m\r7,1.5\r8,-20\r",
             "id;x_m\n7;1,5\n8;-20,00\n",
             "id\tx_m\n7\t1.5\n8\t-2e1\n",
             "\"id\";\"x_m\"\n\"7\";\"1.5\"\n\"8\";\"-20\"\n",
             "Note, X (m), Node\n\"two\nlines, one \"\"cell\"\"\", +1.5, 7.0\n, -20 , 8\n",
             "sep=;\nDrop plan; day 2\n\nid;x_m;\n7;1,5;\n;;\n\n8;-20;\n",
             "id,x_m\n7,1.5\nid,x_m\n8,-20\n",
         }) {
        EXPECT_EQ(read(saved), (Rows{{7, 1.5}, {8, -20}})) << saved;
    }
}

TEST(CsvReader, AMistakeIsNamedByFileLineAndValue) {
    EXPECT_THAT(reading("id,x_m\r\n\r\n7,north\r\n"), is_refused_with("table.csv, line 3: x_m \"north\""));
    EXPECT_THAT(reading("id,x_m,note\n7,1,\"a\nb\"\n0,1,\n"), is_refused_with("line 4: id \"0\""));
    EXPECT_THAT(reading("id,x_m\n7\n"), is_refused_with("line 2: x_m is empty"));
    EXPECT_THAT(reading("id,x_m\n7.5,1\n"), is_refused_with("must be a whole number"));
    EXPECT_THAT(reading("id,x_m\n7,nan\n"), is_refused_with("is not a number"));
    EXPECT_THAT(reading("id,x_m\n7,1\n8,\"2\n9,3\n"), is_refused_with("line 3: a quotation mark"));
    EXPECT_THAT(reading("id,x_m\n7,1\n8,\"2\n9,3\"4\n"), is_refused_with("line 3: a quotation mark"));
    EXPECT_THAT(reading("id,y_m\n7,1\n"), is_refused_with("the column x_m"));
    EXPECT_THAT(reading("id,x_m,ID\n7,1,8\n"), is_refused_with("two columns are called"));
    EXPECT_THAT(reading(std::string{"i\0d\0", 4}), is_refused_with("not UTF-8"));
    EXPECT_THAT(reading(""), is_refused_with("no header"));
}

TEST(CsvReader, NoRowIsTakenForATitleOrReadByAnotherTablesHeader) {
    EXPECT_THAT(reading("Drop plan\n7,1\nid,x_m\n8,2\n"), is_refused_with("line 2: this looks like a row"));
    EXPECT_THAT(reading("1;7;north\nx_m;id;note\n2;8;\n"), is_refused_with("the header is on line 2"));
    EXPECT_THAT(reading("id,x_m\n7,1\nX_M,ID\n2,8\n"), is_refused_with("line 3: a second header"));
    EXPECT_EQ(read("id (\u7de8\u865f),x_m\n7,1\n"), (Rows{{7, 1}}));
    EXPECT_EQ(read("2027\nEast valley, day 2, draft\nid,x_m (\u00b1)\n7,1\nID,X_M (\u00b1)\n8,2\n"),
              (Rows{{7, 1}, {8, 2}}));
}

TEST(CsvReader, ThousandsAreReadWhereTheyCanMeanNothingElse) {
    for (const std::string_view spelled : {"-1,200.5", "-1.200,5", "-1 200,5", "\u22121\u00a0200.5"}) {
        EXPECT_EQ(read(fmt::format("id\tx_m\n7\t{}\n", spelled)), (Rows{{7, -1200.5}})) << spelled;
    }
    for (const std::string_view wrong : {"1,20.5", "12 00", "1.200.5", "1,200,5", " ,200.5"}) {
        EXPECT_THAT(reading(fmt::format("id\tx_m\n7\t{}\n", wrong)), is_refused_with("not a number"));
    }
}

TEST(CsvReader, ANumberThatCouldMeanTwoThingsIsNeverGuessed) {
    EXPECT_THAT(reading("id,x_m\n7,\"1,234\"\n"), is_refused_with("ambiguous"));
    EXPECT_THAT(reading("id,x_m\n7,1,5\n"), is_refused_with("past the header's 2 columns"));
    EXPECT_THAT(reading("id;x_m\n7;1.200\n8;3,5\n"), is_refused_with("ambiguous, as line 2"));
    EXPECT_THAT(reading("id;x_m\n7.000;1\n"), is_refused_with("whole number"));
}

TEST(CsvReader, LinesAreCountedAcrossChunks) {
    std::string content = "id,x_m\r\n";
    for (int row = 1; row <= 30'000; ++row) {
        content += fmt::format("{},\"{}.25\"\r\n", row, row);
    }
    const Rows rows = read(content);
    ASSERT_EQ(rows.size(), 30'000);
    for (std::int64_t row = 1; const auto& [id, x] : rows) {
        ASSERT_EQ(id, row);
        ASSERT_EQ(x, static_cast<double>(row++) + 0.25);
    }
    EXPECT_THAT(reading(content + "oops,1\r\n"), is_refused_with("line 30002"));
}

TEST(CsvReader, AnEndlessRowIsRefused) {
    EXPECT_THAT(reading("id,x_m\n7,\"" + std::string(2 * csv_row_bytes_max, 'a')),
                is_refused_with("line 2: the row is longer"));
}

TEST(CsvWriter, TextCannotBecomeAFormulaButNumbersStayNumbers) {
    std::ostringstream out;
    CsvWriter table{out, {"text", "number"}};
    table.text("=1+1").number(-2.5, 1).end_row();
    table.text(" @a").integer(-3).end_row();
    table.text("a;\"b\"").empty().end_row();
    EXPECT_EQ(out.str(), "text,number\n'=1+1,-2.5\n' @a,-3\n\"a;\"\"b\"\"\",\n");
}

TEST(CsvWriter, AFullDiskIsReported) {
    CsvWriter table{"/dev/full", {"id"}};
    EXPECT_THROW(table.finish(), std::system_error);
}

RC_GTEST_PROP(CsvWriter, WhatIsWrittenReadsBack, ()) {
    const auto middle = rc::gen::container<std::string>(rc::gen::elementOf(std::string{"a ,;\t\"\r\n"}));
    const std::string text = fmt::format("<{}>", *middle);
    const ScratchFolder folder;
    CsvWriter writer{folder / "table.csv", {"id", "text"}};
    writer.integer(1).text(text).end_row();
    writer.finish();

    CsvReader reader{folder / "table.csv", {"id", "text"}};
    RC_ASSERT(reader.next());
    RC_ASSERT(std::string{reader.text(reader.column("text"))} == text);
    RC_ASSERT(!reader.next());
}

TEST(Text, NothingPrintableCanSteerATerminal) {
    EXPECT_EQ(printable("gate 7 ✓"), "gate 7 ✓");
    EXPECT_EQ(printable("\x1b[2J\n\xff"), "\\x1b[2J\\x0a\\xff");
    EXPECT_EQ(printable("\xc2\x9b"), "\\xc2\\x9b");
}

}  // namespace
}  // namespace emberline

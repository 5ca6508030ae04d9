# Assembles src/tools/bench/page into one C++ string literal, so that the program needs no data files.
block()
  set(page_directory ${PROJECT_SOURCE_DIR}/src/tools/bench/page)
  foreach(name report.html report.css tables.js sessions.js chart.js)
    string(MAKE_C_IDENTIFIER ${name} variable)
    file(READ ${page_directory}/${name} ${variable})
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${page_directory}/${name})
  endforeach()
  file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/generated/report_page.inc
       CONTENT "R\"page(${report_html})page\"\n" @ONLY)
endblock()
